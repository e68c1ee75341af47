import json,sys
for f in sys.argv[1:]:
    d=json.load(open(f)); 
    def find(x):
        if isinstance(x,dict):
            if isinstance(x.get('steps'),list): return x
            x=list(x.values())
        if isinstance(x,list):
            for y in x:
                if r:=find(y): return r
    d=find(d); print(d['ok'],{k:round(v,3) for k,v in d['ratio'].items()},*(f"{s['ratio']:.2f}" for s in d['steps']),'cores',*(f"{s['machine_cpu_s']/s['time_s']:.1f}" for s in d['steps'][::6]))
