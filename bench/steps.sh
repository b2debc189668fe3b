# Temporary: runs the next line of bench/steps.txt.
cd "$(dirname "$0")/.."
n=$(( $(cat /tmp/step 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/step
P="timeout 170 /usr/bin/python3 -W ignore -m"; OLD="env VARVE_BIN=$PWD/../start/build/bin"
eval "$(sed -n ${n}p bench/steps.txt)" 2>&1
true
