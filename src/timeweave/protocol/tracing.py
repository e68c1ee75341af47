
import os, numpy as np
if D := os.environ.get("TW_TRACE"):
    from timeweave.protocol.coordinate.coordinator import Coordinator as C
    from timeweave.protocol.send.sender import Sender as S
    def out(t, *a):
        with open(D + "/py", "a") as f: f.write(f"{t:.4f} " + " ".join(map(str, a)) + "\n")
    def wrap(k, name):
        def deco(f):
            old = getattr(k, name)
            def new(self, *a, **kw):
                r = old(self, *a, **kw); f(self, r, *a); return r
            setattr(k, name, new)
        return deco
    @wrap(C, "_common_advice")
    def _(c, r, hosts, dealing, now):
        L = c.links; n = lambda k: c.fabric.topology.link_name(int(c._bundles.first[k])).replace(" ", "")
        use = c._offered / L.nominal; fl = c._traffic.flows; fl = {k: fl[k][fl["paced"]] for k in ("speed", "position")}
        ks = list(dict.fromkeys([*np.flatnonzero(L.factors < .97)[:6], *np.flatnonzero(L.drain > .02)[:4], use.argmax()]))
        out(now, "ROUND", c._me, hosts, f"r{c.round_s:.2f}", "v", fl["speed"].round(2)[:12], "p", fl["position"].round(2)[:12], *(f"{n(k)}:f{L.factors[k]:.2f},u{use[k]:.2f},d{L.drain[k]:.2f},q{L._queues.wait_s[k]:.2f}" for k in ks), "told", (c._beliefs.told != 1).sum())
    np.set_printoptions(linewidth=999)
    @wrap(S, "add")
    def _(s, r, g, planned, *a):
        out(s.now(), "ADD", s.paths.me, g.flow.party.roster.id % 1000, g.step, g.dealer.choices.part.summary.version[:6], g.dealer.choices.part.summary.collective, f"{planned:.2f} v{g.speed:.2f}")
    @wrap(S, "remove")
    def _(s, r, g):
        if r: out(s.now(), "END", s.paths.me, g.flow.party.roster.id % 1000, g.step, len(s.shunned), len(s.paths.suspects.struck))
    import socket, struct, time
    from timeweave.protocol.loop import Loop
    @wrap(Loop, "open_lanes")
    def _(l, r, part): out(l._world.now(), "OPEN", part.summary.version[:6])
    from timeweave.protocol.coordinate.beliefs import Beliefs
    @wrap(Beliefs, "news")
    def _(b, r, t):
        if r: out(time.monotonic(), "TELL", len(r), min(r.values()))
    @wrap(S, "remove")
    def _(s, r, g):
        if os.environ.get("SIM") or not r or s.paths.me % 16 != 5 or g.brief: return
        t = np.zeros(4, int)
        for fd in os.listdir("/proc/self/fd"):
            try:
                k = socket.socket(fileno=int(fd))
                try: i = k.getsockopt(6, socket.TCP_INFO, 232)
                finally: k.detach()
                t += (1, *struct.unpack_from("I", i, 100), *struct.unpack_from("QQ", i, 200))
            except OSError: pass
        out(s.now(), "TCP", s.paths.me, g.flow.party.roster.id % 1000, g.step, *t)
    from timeweave.protocol.agree.versions import Versions
    @wrap(Versions, "want")
    def _(v, r, key, size):
        if r: out(time.monotonic(), "WANT", v._roster.id % 1000, key, time.time() % 60)
    from timeweave.protocol.send.repair import Repair
    @wrap(Repair, "_resend")
    def _(s, r, g, frames, number, now):
        n = lambda k: "-".join(s._fabric.topology.names[s._fabric.table.head[x]] for x in s._paths.paths[k])
        out(now, "RES", g.flow.party.roster.id % 1000, g.step, f"p{frames[0].path}", n(frames[0].path), f"p{number}", n(number), len(frames), f"unh{frames[0].unheard_s:.1f} lost{frames[0].lost}", len(s._suspects.dead))
