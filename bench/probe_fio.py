"""Temporary: jobs of bench.peers, with settings in turn."""
import collections, sys, tempfile
from contextlib import ExitStack
from pathlib import Path
from bench.trial import *
from bench.peers.fio import JOBS, run_job
from bench.peers.subjects import *
with ExitStack() as stack:
    folder=Path(stack.enter_context(tempfile.TemporaryDirectory()))
    served=varve(Setting(stack,folder,4,10**9,False,"auto"))
    for name in sys.argv[1].split(","):
        job=JOBS[name]; got=collections.defaultdict(list)
        for _ in range(3):
            for v in np.random.permutation(sys.argv[2].split(",")):
                choose(v); h,m=taken(),machine()
                o=run_job(job,served.uris[:job.volumes],folder,VOLUME_SIZE,0.7,10**9)
                got[v].append((o,taken()-h,machine()-m))
        print(name)
        for v in sorted(got):
            m=sum(x[2] for x in got[v])
            print(v,*(f"{x[0].mb_per_second:.0f}" for x in got[v]),f"io{m[3]/2100:.0f}k fl{m[6]/2100:.1f}k {m[4]/4200:.0f}MB st{m[2]/210:.1f}")
        show(sum(x[1] for x in got["-"]),2.1,"saved begun ended iwait isync prim jsync".split())
