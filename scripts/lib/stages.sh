# shellcheck shell=bash
# Runs named stages side by side. It names each failure as it happens, and all of them last.

# The lines in which pytest, GoogleTest, CTest, the compiler, the linters and our scripts name a failure.
FAILURE='(^|\] |^\[  |: )(FAILED|ERROR)\b| FAILED: |\*\*\*(Failed|Timeout|Exception)|:[0-9]+: error: '
# What says only that all goes well.
NOISE='^\[[0-9]+/[0-9]+\] |^\[gw[0-9]+\] \[ *[0-9]+%\] (PASSED|SKIPPED) |^tests/\S+::.*[^A-Z] $|^\s*$'
stages=()

# begin_stages FOLDER: it gets NAME.log when a stage starts, and NAME.exit when it ends.
begin_stages() {
  logs=$1
  rm -rf "$logs"
  mkdir -p "$logs"
}

# start NAME COMMAND...
start() { start_after "" "$@"; }

# start_after EARLIER NAME COMMAND...: whether or not that stage passes.
start_after() {
  stages+=("$2")
  run_stage "$@" &
}

run_stage() {
  local earlier=$1 name=$2 log=$logs/$2.log code=0
  until [[ -z $earlier || -e $logs/$earlier.exit ]]; do sleep 1; done
  : >"$log"
  (time "${@:3}") >>"$log" 2>&1 &
  local job=$!
  # From a file and not a pipe, which a process that a test leaves behind would hold open.
  tail -n +1 -f --pid "$job" "$log" | grep -aE --line-buffered "$FAILURE" | sed -u "s/^/$name: /" || true
  wait "$job" || code=$?
  (
    flock 9
    printf '\n== %s %s, by minute %d\n' "$name" "$( ((code)) && echo failed || echo passed)" $((SECONDS / 60))
    grep -avE "$NOISE" "$log"
  ) 9>"$logs/printing" || true
  echo "$code" >"$logs/$name.ending"
  mv "$logs/$name".{ending,exit}
}

# await NAME...: meanwhile, once a minute, it prints the last line of each stage that runs.
await() {
  local name
  for name in "$@"; do
    until [[ -e $logs/$name.exit ]]; do
      sleep 1
      ((SECONDS / 60 == ${reported:-0})) || show_progress
    done
  done
}

show_progress() {
  local name
  reported=$((SECONDS / 60))
  for name in "${stages[@]}"; do
    [[ -e $logs/$name.log && ! -e $logs/$name.exit ]] || continue
    echo "minute $reported, $name: $(tail -n 20 "$logs/$name.log" | grep -avE '^tests/\S+::|^\s*$' | tail -n 1 | cut -c -120)"
  done
}

has_passed() { [[ $(<"$logs/$1.exit") == 0 ]]; }

# Waits for every stage, and lists what has failed. If anything has, it exits with 1.
conclude() {
  local name failed=()
  await "${stages[@]}"
  printf '\n== The verdict, after %d minutes\n' $((SECONDS / 60))
  for name in "${stages[@]}"; do
    has_passed "$name" && continue
    failed+=("$name")
    { grep -aE "$FAILURE" "$logs/$name.log" || tail -n 10 "$logs/$name.log"; } |
      awk '!/^\[gw/ && !seen[$0]++ && ++lines <= 100 { print substr($0, 1, 300) }'
  done
  if ((${#failed[@]})); then
    echo "FAILED: ${failed[*]}"
    exit 1
  fi
  echo "All ${#stages[@]} stages passed."
}
