"""Temporary: the switches and histograms of src/base/util/trial.h."""
import atexit, os
import numpy as np
PATH=f"/dev/shm/varve-trial-{os.getpid()}"
cells=np.memmap(PATH,np.int64,"w+",shape=(64,128)); os.environ["TRIAL_CELLS"]=PATH; atexit.register(os.unlink,PATH)
NAMES="saved begun ended iwait isync wake prim answer jsync jqueue jroom late cache submit touch shiptouch".split()
KEYS="icjbpkar"
def choose(text):
    values=[0]*128
    for part in (os.environ.get("BASE","-")+"+"+text).split("+"):
        if part!="-": values[KEYS.index(part[0])]=int(part[1:])
    cells[0]=values
choose("-")
def taken(): return np.array(cells[1:1+len(NAMES)])
def show(h,seconds,only=NAMES):
    out=[]
    for n,r in zip(NAMES,h):
        if r.sum() and n in only:
            q=lambda s:"%.3g"%float("%.2g"%(2**((np.searchsorted(r.cumsum(),s*r.sum())+.5)/4)/1e3))
            out.append(f"{n} {r.sum()/seconds:.0f}:{q(.5)}/{q(.99)}/{q(1)}".replace(":0.",":.").replace("/0.","/."))
    if out: print(*out)
def machine():
    c=list(map(int,open("/proc/stat").readline().split()[1:]))
    d=list(map(int,open("/sys/block/vda/stat").read().split()))
    m=open("/proc/meminfo").read().split()
    return np.array([c[0]+c[1],c[2]+c[5]+c[6],c[7],d[4],d[6],d[7],d[15],d[16],d[2],-int(m[4]),d[11]],float)
