#!/bin/sh
# Usage: sh follow-gateways.sh [KAMCMD_OPTION...]
# Gives each line of the dispatcher.list beside it that ends with host=NAME the current address of
# NAME, until it is stopped. With names in the URIs, Kamailio would wait for DNS at each message.
set -u
list=$(dirname "$0")/dispatcher.list
needs_reload=true

# Prints NAME ADDRESS for each name that resolves. The others keep their addresses.
resolve_names() {
  sed -n 's/^[0-9].* host=\([A-Za-z0-9._-]*\)[[:space:]]*$/\1/p' "$list" | sort -u |
    while read -r name; do
      getent ahosts -- "$name" | awk -v name="$name" 'NR == 1 {print name, $1 ~ /:/ ? "[" $1 "]" : $1}'
    done
}

replace_addresses() {
  awk -v list="$list" '
    { addresses["host=" $1] = $2 }
    END {
      while ((getline <list) > 0) {
        name = $NF
        sub(/\r$/, "", name)
        if (/^[0-9]/ && name in addresses) sub(/sip:(\[[^]]*\]|[^:]*)/, "sip:" addresses[name])
        print
      }
    }'
}

while true; do
  checksum=$(cksum <"$list")
  # The checksum keeps it from overwriting an edit that was made during the lookups.
  if cp -p "$list" "$list.new" && resolve_names | replace_addresses >"$list.new" &&
    [ "$(cksum <"$list")" = "$checksum" ] && ! cmp -s "$list" "$list.new"; then
    mv "$list.new" "$list"
    needs_reload=true
  fi
  rm -f "$list.new"
  # kamcmd prints a refusal, as it does within 5 s of another reload, but exits with status 0.
  if $needs_reload && reply=$(kamcmd "$@" dispatcher.reload) && [ "${reply#error}" = "$reply" ]; then
    needs_reload=false
  fi
  sleep 2
done
