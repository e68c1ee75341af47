import sys, glob, collections as co, numpy as np
D=sys.argv[1]; V=sys.argv[2:]
py=sorted((float(l.split(' ',1)[0]),l.split()) for l in open(D+'/py'))
ev=[]
for f in glob.glob(D+'/c*'):
    for l in open(f):
        p=l.split()
        if len(p)==10: ev.append((float(p[0]),p[1],*map(int,p[2:9]),float(p[9])))
ev.sort(key=lambda e:e[0])
big=co.defaultdict(list)
for t,p in py:
    if p[1]=='ADD' and float(p[7])>0.25 and p[6]!='all-gather': big[int(p[3]),int(p[4])].append(t)
starts=[]; seen=set()
for k,ts in sorted(big.items(),key=lambda x:min(x[1])):
    if not starts or k[0] in seen: starts.append((min(ts),set())); seen=set()
    seen.add(k[0]); starts[-1][1].add(k)
by=co.defaultdict(list); of={k:i for i,(t,ks) in enumerate(starts) for k in ks}
for e in ev: by[of.get(e[2:4])].append(e)
for i,(t0,ks) in enumerate(starts):
    es=by[i]; A=[e for e in es if e[1]=='A']
    if not A or ('brief' in V and i in (1,2,3)): continue
    c=co.Counter(e[1] for e in es); end=max([t for t,p in py if p[1]=='END' and (int(p[3]),int(p[4])) in ks] or [t0])
    print(i-1,'ack',*(f"{A[int(q*(len(A)-1))][0]-t0:.2f}" for q in (.5,.9,.99,1)),f"end {end-t0:.2f}",*(f"{k}{c[k]}" for k in 'AHGBRMWwS' if c[k]))
    nxt=starts[i+1][0] if i+1<len(starts) else 1e18
    w=lambda k:[(t-t0,p) for t,p in py if p[1]==k and t0<=t<nxt]
    tcp=sum((np.array(p[5:],int) for t,p in w('TCP')),np.zeros(4,int)); o=w('OPEN')
    print(' ',w('ADD')[0][1][5][:2],f"n{tcp[0]//16} re{tcp[1]}/{tcp[3]/max(tcp[2],1):.2%}",*(f"T{t:.1f}:{p[2]}@{p[3]}" for t,p in w('TELL')[:3]),*([f"open{o[0][0]:.1f}-{o[-1][0]:.1f}"] if o else []),'v',*(p[6].strip('[]').lstrip('0') for t,p in w('ROUND')[1::max(len(w('ROUND'))//6,1)] if i>4))
    if str(i-1) in V:
        for k in sorted(ks):
            a=[(t,p) for t,p in py if p[1]=='ADD' and (int(p[3]),int(p[4]))==k]; z=[t for t,p in py if p[1]=='END' and (int(p[3]),int(p[4]))==k]
            o=[e[0]-t0 for e in es if e[1]=='O' and e[2:4]==k]
            print('  ',k,f"add {a[0][0]-t0:.2f}-{a[-1][0]-t0:.2f} offers {o[0]:.2f} {o[len(o)//2]:.2f} {o[-1]:.2f} end {max(z)-t0:.2f}",*a[-1][1][5:])
        for t,p in py:
            if p[1]=='ROUND' and t0<t<end: print(f"  {t-t0:.2f}",*p[2:])
        for a in A[-1:-25:-2]+A[-40:-400:-60]:
            print('  ',a[2],a[4],'>',a[6],*(f"{e[1]}{e[0]-t0:.2f}"+(f"p{e[7]}c{e[9]:.0f}" if e[1]=='L' else f"/{e[9]:.0f}"*(e[1] in 'HWwSGU')) for e in es if e[2:6]==a[2:6]))
