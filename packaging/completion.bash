# shellcheck shell=bash
# Completes varve and varve-lab from their own help, and group names from the cluster.

_varve_commands() { sed -n '/^\(Subc\|C\)ommands.*:$/,/^$/s/^  \([a-z][a-z0-9-]*\) .*/\1/p' <<<"$1"; }

_varve() {
  local current=${COMP_WORDS[COMP_CWORD]} command=("$1") top help word words=""
  top=$("$1" --help) help=$top
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if _varve_commands "$help" | grep -qxF -- "$word"; then
      command+=("$word")
      help=$("${command[@]}" --help)
    fi
  done
  if [[ $current == -* ]]; then
    words=$(grep -ohP '^  (-\w,)?\K--[a-z-]+' <<<"$help"$'\n'"$top" | sort -u)
  elif [[ ${COMP_WORDS[COMP_CWORD - 1]} == "${command[-1]}" && $help == *"[OPTIONS] GROUP"* ]]; then
    words=$(timeout 1 "$1" group list 2>/dev/null | awk 'NR > 1 { print $1 }')
    [[ $help != *"[OPTIONS] GROUP@"* ]] || compopt -o nospace 2>/dev/null
  elif [[ ${COMP_WORDS[COMP_CWORD - 1]} != --config ]]; then
    words=$(_varve_commands "$help")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$current")
}

complete -o default -F _varve varve varve-lab
