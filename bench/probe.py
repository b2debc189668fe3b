"""Temporary: bench.sustained, second by second."""
import argparse, collections, glob, os, subprocess, sys, time
import numpy as np
from bench.common import *
from bench.sustained import start_loads
from bench.trial import *
from concurrent.futures import ThreadPoolExecutor
from lab.harness.programs import MiB
p=argparse.ArgumentParser()
for k,v in dict(rate=600,seconds=12,nodes=6,groups=12,hosts=16,threads=8).items(): p.add_argument("--"+k,type=int,default=v)
p.add_argument("--data",default="rows");p.add_argument("--short",default="");p.add_argument("--during",default="")
p.add_argument("--turns",default="")
a=p.parse_args()
def threads(pids):
    out=collections.defaultdict(lambda:np.zeros(4))
    for role in pids:
        for pid in pids[role]:
            for t in glob.glob(f"/proc/{pid}/task/*"):
                try:
                    st=open(t+"/stat").read(); n=st[st.index("(")+1:st.rindex(")")]
                    out[role+":"+("main" if t.endswith(f"/{pid}") else n)]+=[*map(int,open(t+"/schedstat").read().split()),int(st[st.rindex(")")+2:].split()[7])]
                except OSError: pass
    return out
t0=time.time()
with scratch_lab(None,ELSEWHERE,nodes=a.nodes,journal_size="2GiB") as lab:
    groups=[f"g{i}" for i in range(a.groups)]
    for g in groups: lab.create_group(g)
    vols=[f"{g}/{v}" for g in groups for v in("data","log")]
    hosts=[lab.protect(*vols[i::a.hosts],size=32*MiB,wait=False) for i in range(a.hosts)]
    for state in("protected","shipped"): list(ThreadPoolExecutor(12).map(lambda g:lab.wait(g,state),groups))
    pids={r[0]:[p["pid"] for p in lab.processes(r)] for r in("node","etcd")};pids["s"]=[h.pid for h in hosts]
    b=threads(pids);t1=time.time()
    loads=start_loads(lab,hosts,[],a)
    if a.during: side=subprocess.Popen(a.during.format(**{k:",".join(map(str,v)) for k,v in pids.items()}),shell=True)
    h0=taken(); turns=[]; order=[]
    def turn():
        if not order: order.extend(np.random.permutation((a.turns or "-").split(",")))
        turns.append(1); v=order.pop() if len(turns)>4 else "-"; choose(v); return v,taken(),machine()
    with Sampler(machine) as s, Sampler(turn,0.5) as ts: r=loads[0].wait(200)
    h1=taken()
    e=threads(pids); w=loads[0].writes(); gb=r["bytes"]/1e9
    if a.during: side.wait()
    w=w[w["length"]<=65536]; lat=(w["ended"]-w["due"])/1e6; sec=(w["due"]-w["due"].min())//10**9
    d=np.diff([v for _,v in s.samples],axis=0); T=d.mean(0)
    row=lambda n,v,f=".0f":print(n,*(format(x,f) for x in v))
    L=r["latency_up_to_64k_ms"]; cpu=lambda x:sum((e[k]-b[k])[0] for k in e if k[0]==x)/1e9/gb
    print(f"{a.short} {L['p50']:.1f}/{L['p99']:.1f} w{r['longest_wait_ms']:.0f} s{cpu('s'):.1f} n{cpu('n'):.1f} st{T[2]/100:.1f} io{T[3]/1e3:.0f}k fl{T[6]/1e3:.1f}k {T[4]/2e3:.0f}MB")
    row("p99",[np.percentile(lat[sec==i],99) for i in range(a.seconds)])
    show(h1-h0,a.seconds)
    if a.turns:
        due=w["due"]-w["due"].min()+ts.samples[0][0] if abs(w["due"].min()-ts.samples[0][0])>5e9 else w["due"]
        for v in a.turns.split(","):
            mine=[(x,y) for x,y in zip(ts.samples[4:-2],ts.samples[5:]) if x[1][0]==v]
            ls=[lat[(due>x[0]+5e7)&(due<y[0])] for x,y in mine]; m=sum(y[1][2]-x[1][2] for x,y in mine)/len(mine)*2
            print(v,"%.1f"%np.median(np.concatenate(ls)),"p99 %.1f %.1f %.1f"%tuple(np.percentile([np.percentile(l,99) for l in ls],[25,50,75])),f"io{m[3]/1e3:.0f}k {m[4]/2e3:.0f}MB cpu{(m[0]+m[1])/100:.1f}",end=" ")
            show(sum(y[1][1]-x[1][1] for x,y in mine),len(mine)/2,["iwait","isync","jsync"])
    elif a.short:
        row("wr",d[:,5]/d[:,3],".1f");row("st",d[:,2]/100);row("MB/100",d[:,4]/2e5);print("cpu %.0f+%.0f disc %.0f"%(T[0]/100,T[1]/100,T[10]))
    if not a.short:
        print("setup",t1-t0,"writes",r["writes"])
        row("p50",[np.median(lat[sec==i]) for i in range(a.seconds)],".1f")
        row("late99",[np.percentile((w["sent"]-w["due"])[sec==i]/1e6,99) for i in range(a.seconds)])
        row("vol99",[np.percentile(lat[w["volume"]==i],99) for i in range(len(vols))])
        row("vol50",[np.percentile(lat[w["volume"]==i],50) for i in range(len(vols))],".1f")
        for n,i,k in(("user",0,100),("sys",1,100),("steal",2,100),("kwr",3,1e3),("wMB",4,2e3),("kfl",6,1e3),("rMB",8,2e3),("newMB",9,1e3),("disc",10,1)): row(n,d[:,i]/k,".1f")
        row("wr ms",d[:,5]/d[:,3],".2f");row("fl ms",d[:,7]/d[:,6],".2f")
        for k in sorted(e):
            x=e[k]-b[k]
            if x[0]>1e8: print(f"{k:22} cpu/GB {x[0]/1e9/gb:.2f} runq/GB {x[1]/1e9/gb:.2f} sw/write {x[2]/r['writes']:.2f} faults {x[3]:.0f}")
