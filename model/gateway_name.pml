/*
 * Invariant I13 for one uplink message, until its first timeout.
 *
 * Checked property:
 *   P5  At most one gateway delivers the message, however many copies the phone has sent.
 *
 * Datagrams arrive in any order or never, and a proxy accepts each at most once (P4, which
 * takeover.pml checks). For each datagram anew, its proxy may have or lack the named gateway, and
 * may prefer any other. That covers every partition, failure and drain, and every change of them.
 * It also covers a slow gateway, and a fragment that a gateway returns: that is still in flight.
 * Either proxy may have fenced the named gateway for the message's deadline. A gateway may or may
 * not know of a fence, for each fragment anew.
 *
 * Defining one of the WITHOUT_ macros removes a part of the invariant. `model/verify` runs them all.
 */

#ifndef FRAGMENT_COUNT
#define FRAGMENT_COUNT 2
#endif

#define GATEWAY_COUNT 3
#define NAMED_GATEWAY 0
#define SUCCESSOR 1
#define LAST_INDEX (FRAGMENT_COUNT - 1)
#define ALL_FRAGMENTS ((1 << FRAGMENT_COUNT) - 1)

/* The two first copies have the indexes of their proxies. */
#define REPAIR 2
#define COPY_COUNT 3

/* The datagrams of one transmission through one proxy, with their GATEWAY_NAME. */
typedef Copy {
  byte fragments_in_flight; /* Bit n is fragment n, in all bitmaps. */
  byte proxy;
  byte gateway;
  byte quorum
}

/* gateway::Relay. */
typedef Gateway {
  byte fragments;
  byte diverting_proxies /* Bit n is set if proxy n has diverted the last fragment. */
}

Copy copies[COPY_COUNT];
Gateway gateways[GATEWAY_COUNT];
byte delivery_count;
bool may_repair;
byte fencing_proxies; /* Bit n is set if proxy n has a fence. */

inline send_copy(copy_index, sent_fragments, proxy_index, diversion_quorum) {
  copies[copy_index].fragments_in_flight = sent_fragments;
  copies[copy_index].proxy = proxy_index;
  copies[copy_index].gateway = NAMED_GATEWAY;
  copies[copy_index].quorum = diversion_quorum
}

#define COPY copies[copy]
#define GATEWAY gateways[target]

#ifdef WITHOUT_I13_REPAIR_QUORUM
#define REPAIR_QUORUM 1
#else
#define REPAIR_QUORUM 0
#endif

/* A partial ACK is lost, or makes the phone send the missing fragments and the last one. */
inline send_partial_ack() {
  if
  :: may_repair ->
    may_repair = false;
    send_copy(REPAIR, (ALL_FRAGMENTS & ~GATEWAY.fragments) | 1 << LAST_INDEX, COPY.proxy,
              REPAIR_QUORUM)
  :: true
  fi
}

inline receive_fragment(allows_partial_ack) {
  if
  :: GATEWAY.fragments != ALL_FRAGMENTS ->
    GATEWAY.fragments = GATEWAY.fragments | 1 << fragment;
    if
    :: GATEWAY.fragments == ALL_FRAGMENTS -> delivery_count++; assert(delivery_count == 1)
    :: GATEWAY.fragments != ALL_FRAGMENTS && fragment == LAST_INDEX && allows_partial_ack ->
      send_partial_ack()
    :: else
    fi
  :: else
  fi
}

#ifdef WITHOUT_I13_SILENT_DIVERSION
#define ACKS_DIVERTED_FRAGMENTS true
#else
#define ACKS_DIVERTED_FRAGMENTS false
#endif

#ifdef WITHOUT_I13_QUORUM
#define HAS_QUORUM true
#else
#define HAS_QUORUM (GATEWAY.diverting_proxies == 3)
#endif

#ifdef WITHOUT_I13_SUCCESSOR
#define IS_SUCCESSOR true
#else
#define IS_SUCCESSOR (target == SUCCESSOR)
#endif

#ifdef WITHOUT_I13_OTHER_FENCE
#define HAS_OTHER_FENCE (fencing_proxies != 0)
#else
#define HAS_OTHER_FENCE (fencing_proxies & 1 << (1 - COPY.proxy))
#endif

inline receive_diverted_fragment() {
  GATEWAY.diverting_proxies = GATEWAY.diverting_proxies | (fragment == LAST_INDEX) << COPY.proxy;
  if
  :: fragment != LAST_INDEX || HAS_QUORUM || (IS_SUCCESSOR && HAS_OTHER_FENCE) ->
    receive_fragment(ACKS_DIVERTED_FRAGMENTS)
  :: fragment == LAST_INDEX && !HAS_QUORUM
  fi
}

/* A fence applies to the two first copies, which have a succession. */
#ifdef WITHOUT_I13_FENCE
#define IS_FENCED false
#else
#define IS_FENCED (COPY.quorum == 2 && fencing_proxies & 1 << COPY.proxy)
#endif

/* `target` is the named gateway if the proxy can use it, and otherwise its first offer. */
inline relay_fragment() {
  if
  :: (target == COPY.gateway && !IS_FENCED) || COPY.quorum == 1 -> receive_fragment(true)
  :: (target != COPY.gateway || IS_FENCED) && COPY.quorum == 2 -> receive_diverted_fragment()
  :: else
  fi
}

inline send_first_transmission() {
  if
  :: send_copy(0, ALL_FRAGMENTS, 0, 1);
#ifdef WITHOUT_I13_NO_REPAIR_OF_ONE_COPY
    may_repair = true;
#endif
#ifdef WITHOUT_I13_TIMEOUT_BEFORE_RESEND
    /* As after a RESYNC or an UNAVAILABLE, which may have answered another datagram. */
    send_copy(1, ALL_FRAGMENTS, 1, 0)
#endif
  :: send_copy(0, ALL_FRAGMENTS, 0, 2);
    send_copy(1, ALL_FRAGMENTS, 1, 2);
    may_repair = true;
    select (fencing_proxies : 0 .. 3);
#ifdef WITHOUT_I13_ONE_NAME
    /* Each proxy selects a gateway by itself, as for a phone that sends no GATEWAY_NAME. */
    copies[1].gateway = NAMED_GATEWAY + 1
#endif
  fi
}

init {
  byte copy, fragment, target;
  atomic { send_first_transmission() }
  do
  :: atomic {
      select (copy : 0 .. COPY_COUNT - 1);
      select (fragment : 0 .. LAST_INDEX);
      select (target : 0 .. GATEWAY_COUNT - 1);
      if
      :: COPY.fragments_in_flight & 1 << fragment ->
        COPY.fragments_in_flight = COPY.fragments_in_flight & ~(1 << fragment);
        relay_fragment()
      :: else
      fi;
      copy = 0;
      fragment = 0;
      target = 0
    }
  od
}
