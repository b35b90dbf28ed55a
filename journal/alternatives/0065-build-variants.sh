#!/usr/bin/env bash
# From the repository root, builds 0065-gateway-worker-timing.cc and sigedge into build/variants:
# once as they are, and once for each single change. It applies to commit 93dfc39.
# Usage: 0065-build-variants.sh OPENSSL_HASH_CC   (src/crypto/hash.cc of commit 3947c64)
set -euo pipefail

mkdir -p build/variants
read -ra libraries < <(grep -A8 'build bin/sigedge:' build/release/build.ninja |
  sed -n 's/ *LINK_LIBRARIES =//p')

build_variant() {
  local name=$1 source_file=$2 sed_script=$3
  cp "$source_file" build/variants/original
  sed -i "$sed_script" "$source_file"
  ninja -C build/release sigedge >/dev/null
  cp build/release/bin/sigedge "build/variants/sigedge-$name"
  g++ -std=c++20 -O1 -DNDEBUG -D_GLIBCXX_ASSERTIONS -Isrc -Itools -o build/variants/timing.o \
    -include tools/load/test_message.cc -c journal/alternatives/0065-gateway-worker-timing.cc
  (cd build/release && g++ ../variants/timing.o "${libraries[@]}" \
    -fuse-ld=mold -o "../variants/timing-$name")
  cp build/variants/original "$source_file"
}

build_variant openssl src/crypto/hash.cc "1r $1"$'\n'd
build_variant large-state src/gateway/endpoint_locator.h 's/> search;/& char padding[72]{};/'
build_variant no-prefetch src/gateway/relay_driver.cc 's/relay_\.prefetch_/if (false) &/'
build_variant no-reserve src/messaging/message_receiver.cc '/messages\.reserve/d'
build_variant slow-poll src/sip_transport/stream_connection.cc '/Duration kMinPoll/s/= .*/= 4ms;/'
build_variant current src/gateway/relay.cc ''
