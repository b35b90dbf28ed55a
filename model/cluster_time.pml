/*
 * Rules 2 to 8 of cluster time (docs/store.md), for 3 stores and a proxy.
 *
 * Checked properties, each from initial states of its own:
 *   T1  However many stores restart with wrong wall clocks, a node that has the first time keeps it.
 *       If only one wall clock is wrong, a wrong time starts only after the timeout of rule 4.
 *   T2  A node that has had a corrected time never has the time from before the correction.
 *   T3  One store's key moves neither the generation nor an established time.
 *   T4  From any state, two or three connected stores and the proxy converge.
 *
 * In each step a node hears any subset of the others, which covers crashes, pauses and partitions.
 * Clocks that agree have the same `time`. T1 assumes that no wrong time becomes established while
 * the first one runs. T2 assumes that the correction takes under an hour, in which no disk is lost.
 * T3 assumes that the proxy is heard in a dispute. Rules 9 and 10 are left to the simulator.
 *
 * Defining one of the WITHOUT_ macros removes a part of a rule. `model/verify` runs them all.
 */

/* A correction counts as one. */
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 2
#endif

#define STORE_COUNT 3
#define PROXY 3
#define NODE_COUNT 4
#define STOLEN_STORE 2

#define NO_TIME 0
#define RIGHT 1
#define WRONG 2
#define UNCORRECTED 3
#define FIRST_ORIGIN 1

typedef Node {
  byte time;
  byte origin; /* Times are numbered as they start, so a lower one is older. */
  bool is_established;
  byte generation;
  byte settled_generation; /* The highest with a proof. It is on a store's disk. */
  bool has_proof;
  byte vote;
  bool has_file;
  byte wall_time;
  bool was_corrected /* For T2. */
}

Node nodes[NODE_COUNT];
byte property;
byte first_generation;
byte restart_count;
bool has_wrong_majority;
bool has_timed_out;

/* Valid within one step. */
hidden byte peer, other, best, score, best_score, count, round_index, store, next_generation;
hidden byte last_origin;
hidden byte is_first_time_kept, is_correction_kept, is_theft_harmless, has_converged;

#define SELF nodes[self]
#define HEARS(n) ((n) != self && (heard >> (n)) & 1)
#define AGREE(a, b) (nodes[a].time == nodes[b].time)
#define IS_CORRECTING (SELF.vote > SELF.generation)
#define IS_OLDER(a, b) \
  (nodes[a].is_established > nodes[b].is_established || \
   nodes[a].is_established == nodes[b].is_established && nodes[a].origin < nodes[b].origin)
#ifdef WITHOUT_RULE_2_FILTER
#define IS_CURRENT(a, b) true
#else
#define IS_CURRENT(a, b) (nodes[a].generation == nodes[b].generation)
#endif
#ifdef WITHOUT_RULE_6_ESTABLISHED_TIME
#define MAY_YIELD(n) true
#else
#define MAY_YIELD(n) (!nodes[n].is_established)
#endif
#define OUTRANKS(a, b) \
  (nodes[a].time && IS_CURRENT(a, b) && MAY_YIELD(b) && !AGREE(a, b) && IS_OLDER(a, b))
#ifdef WITHOUT_RULE_5_WITHHOLDING
#define GIVES_TIME(n) nodes[n].time
#else
#define GIVES_TIME(n) (nodes[n].time && ((n) == PROXY || !OUTRANKS(self, n)))
#endif
#define IS_READING(n) (HEARS(n) && GIVES_TIME(n) && IS_CURRENT(n, self))
#define SUPPORTS(n, t) (IS_READING(n) && nodes[n].time == (t))
#define COUNT_PEERS(t) (SUPPORTS(0, t) + SUPPORTS(1, t) + SUPPORTS(2, t))
#define COUNT_STORES(t) (COUNT_PEERS(t) + ((SELF.time -> SELF.time : SELF.wall_time) == (t)))
#define IS_WALL_CLOCK(n) ((n) == self || HEARS(n) && !nodes[n].time)
#define HAS_WALL_TIME(n, t) (IS_WALL_CLOCK(n) && nodes[n].wall_time == (t))
#define COUNT_WALL_TIME(t) (HAS_WALL_TIME(0, t) + HAS_WALL_TIME(1, t) + HAS_WALL_TIME(2, t))

inline set_time(node, new_time, new_origin, new_is_established) {
  nodes[node].origin = new_origin;
  nodes[node].is_established = new_is_established;
  nodes[node].time = new_time
}

inline take_time(source) {
  set_time(self, nodes[source].time, nodes[source].origin, nodes[source].is_established)
}

/* store::GenerationTracker. */
inline adopt_generation(node, number, keeps_vote) {
  if
  :: number > nodes[node].generation ->
#ifndef WITHOUT_RULE_2_KEPT_VOTE
    nodes[node].vote =
        (keeps_vote && nodes[node].vote > nodes[node].generation -> number + 1 : nodes[node].vote);
#endif
    nodes[node].generation = number;
    nodes[node].has_proof = false;
    set_time(node, NO_TIME, 0, false)
  :: else
  fi
}

#ifdef WITHOUT_RULE_2_PROOF
#define IS_PROVEN(n) true
#else
#define IS_PROVEN(n) nodes[n].has_proof
#endif

inline send_signatures(source, target) {
  if
  :: IS_PROVEN(source) -> adopt_generation(target, nodes[source].generation, true)
  :: else
  fi;
  if
  :: nodes[target].generation > 0 && nodes[source].generation == nodes[target].generation &&
     (source != PROXY || nodes[source].has_proof) ->
    nodes[target].has_proof = true;
    nodes[target].settled_generation = nodes[target].generation
  :: else
  fi
}

inline return_to_settled_generation(node) {
#ifndef WITHOUT_RULE_2_RETURN
  nodes[node].generation = nodes[node].settled_generation;
#endif
  nodes[node].has_proof = nodes[node].generation == nodes[node].settled_generation && nodes[node].generation
}

#define GET_VOTE(n) \
  ((n) == self || nodes[n].vote > nodes[n].generation -> nodes[n].vote : nodes[n].generation)
#define VOTES_FOR(n, number) (((n) == self || HEARS(n)) && GET_VOTE(n) >= (number))
#define COUNT_VOTES(number) (VOTES_FOR(0, number) + VOTES_FOR(1, number) + VOTES_FOR(2, number))

inline exchange_generations() {
  for (peer : 0 .. PROXY) {
    if
    :: HEARS(peer) && peer != PROXY -> send_signatures(self, peer); send_signatures(peer, self)
    :: HEARS(peer) && peer == PROXY -> send_signatures(peer, self)
    :: else
    fi
  }
  if
  :: COUNT_VOTES(SELF.generation) < 2 -> return_to_settled_generation(self)
  :: else
  fi;
  next_generation = SELF.generation + 1;
  if
  :: COUNT_VOTES(next_generation) >= 2 -> adopt_generation(self, next_generation, false)
  :: else
  fi
}

/* StoreClock::select_reading(). `is_candidate` is an expression in `peer`. */
inline select_reading(is_candidate) {
  best = NODE_COUNT;
  for (peer : 0 .. PROXY) {
    score = 8 * (COUNT_STORES(nodes[peer].time) >= 2) +
            2 * (COUNT_STORES(nodes[peer].time) + SUPPORTS(PROXY, nodes[peer].time)) +
            (peer != PROXY);
    if
    :: (is_candidate) && (best == NODE_COUNT || score > best_score ||
                          score == best_score && IS_OLDER(peer, best)) ->
      best = peer;
      best_score = score
    :: else
    fi
  }
}

#ifdef WITHOUT_RULE_4_MAJORITY
#define MIN_WALL_CLOCK_COUNT 1
#else
#define MIN_WALL_CLOCK_COUNT 2
#endif
#ifdef WITHOUT_RULE_4_CORRECTED_CLOCKS
#define IS_CORRECTED(n) true
#else
#define IS_CORRECTED(n) (nodes[n].vote >= SELF.generation)
#endif

/* After the timeout, any clock can be the earliest. `first_store` selects it. */
inline start_from_wall_clocks() {
  for (store : 0 .. STORE_COUNT - 1) {
    peer = (first_store + store) % STORE_COUNT;
    if
    :: IS_WALL_CLOCK(peer) && COUNT_WALL_TIME(nodes[peer].wall_time) >= MIN_WALL_CLOCK_COUNT ->
      best = peer
    :: else
    fi
  }
  for (store : 0 .. STORE_COUNT - 1) {
    peer = (first_store + store) % STORE_COUNT;
    if
    :: best == NODE_COUNT && has_waited &&
       IS_WALL_CLOCK(0) + IS_WALL_CLOCK(1) + IS_WALL_CLOCK(2) >= 2 &&
       IS_WALL_CLOCK(peer) && IS_CORRECTED(peer) ->
      best = peer;
      has_timed_out = (property == 1)
    :: else
    fi
  }
  if
  :: best != NODE_COUNT ->
    last_origin = FIRST_ORIGIN;
    for (peer : 0 .. PROXY) {
      last_origin = (nodes[peer].origin > last_origin -> nodes[peer].origin : last_origin)
    }
    last_origin++;
    set_time(self, nodes[best].wall_time, last_origin,
             (SELF.has_file || SELF.vote < SELF.generation))
  :: else
  fi
}

inline start_time() {
  select_reading(IS_READING(peer) && (HEARS(0) || HEARS(1) || HEARS(2)) &&
                 (!IS_CORRECTING || COUNT_PEERS(nodes[peer].time) >= 2 ||
                  (nodes[peer].is_established || HEARS(0) + HEARS(1) + HEARS(2) == 2) &&
                  nodes[peer].time == SELF.wall_time));
  if
  :: best != NODE_COUNT -> take_time(best)
  :: best == NODE_COUNT && !IS_CORRECTING && (SELF.has_proof || !SELF.generation) ->
    start_from_wall_clocks()
  :: else
  fi
}

inline follow_other_clocks() {
#ifdef WITHOUT_RULE_5_YIELDING
  best = NODE_COUNT;
#else
  select_reading(IS_READING(peer) && OUTRANKS(peer, self));
#endif
  if
  :: best == NODE_COUNT ->
    select_reading(peer == self || peer != PROXY && IS_READING(peer));
#ifdef WITHOUT_RULE_8_DISPUTE
    best = (COUNT_STORES(nodes[best].time) >= 2 -> best : self)
#else
    best = (COUNT_STORES(nodes[best].time) >= 2 || has_waited -> best : self)
#endif
  :: else
  fi;
  if
  :: !AGREE(best, self) -> take_time(best)
  :: else
  fi;
  for (peer : 0 .. PROXY) {
    if
    :: SUPPORTS(peer, SELF.time) && IS_OLDER(peer, self) -> take_time(peer)
    :: else
    fi
  }
}

/* store::StoreClock::update_time(). */
inline run_store() {
  exchange_generations();
  if
  :: !SELF.time -> start_time()
  :: else
  fi;
  if
  :: SELF.time ->
    SELF.vote = (IS_CORRECTING -> SELF.generation : SELF.vote);
    follow_other_clocks();
    SELF.has_file = SELF.has_file && COUNT_STORES(SELF.time) < 2
  :: else
  fi
}

/* store::QuorumClient. The samples of a cut-off store expire, so one store can be the median. */
inline run_proxy() {
  for (other : 0 .. STORE_COUNT - 1) {
#ifndef WITHOUT_RULE_2_PROXY_PROOF
    if
    :: HEARS(other) -> send_signatures(PROXY, other)
    :: else
    fi
#else
    skip
#endif
  }
  best = NODE_COUNT;
  count = 0;
  for (other : 0 .. STORE_COUNT - 1) {
    peer = (first_store + other) % STORE_COUNT;
    if
    :: HEARS(peer) && GIVES_TIME(peer) ->
      count = count + (AGREE(peer, self) -> 1 : 4);
      best = (best == NODE_COUNT || !AGREE(peer, self) -> peer : best)
    :: else
    fi
  }
  if
  :: count / 4 > count % 4 -> take_time(best)
  :: else
  fi;
  for (peer : 0 .. STORE_COUNT - 1) {
    if
    :: HEARS(peer) && GIVES_TIME(peer) && AGREE(peer, self) ->
      if
      :: nodes[peer].generation != SELF.generation || IS_OLDER(peer, self) -> take_time(peer)
      :: else
      fi;
      SELF.generation = nodes[peer].generation;
      SELF.has_proof = nodes[peer].has_proof
    :: else
    fi
  }
}

inline run_node() {
  if
  :: self == PROXY -> run_proxy()
  :: else -> run_store()
  fi
}

inline restart_node(node) {
  printf("node %d restarts with generation %d\n", node, nodes[node].generation);
  set_time(node, NO_TIME, 0, false);
  return_to_settled_generation(node);
  nodes[node].vote = nodes[node].generation + nodes[node].has_file
}

inline erase_disk(node) {
  nodes[node].generation = 0;
  nodes[node].settled_generation = 0;
  nodes[node].has_proof = false;
  nodes[node].was_corrected = false
}

inline check_step(had_first_time) {
  is_first_time_kept = property != 1 ||
      (!had_first_time || SELF.time == RIGHT) &&
      (SELF.time != WRONG || has_wrong_majority || has_timed_out);
  SELF.was_corrected = SELF.was_corrected || property == 2 && SELF.time == RIGHT &&
      (SELF.generation > first_generation && SELF.has_proof ||
       self == 1 && !nodes[0].has_file && !nodes[1].has_file);
  is_correction_kept = !SELF.was_corrected || SELF.time != UNCORRECTED;
  is_theft_harmless = property != 3 || SELF.time == RIGHT && SELF.generation == 0;
  printf("node %d hears %d: time=%d generation=%d vote=%d\n", self, heard, SELF.time, SELF.generation, SELF.vote);
  assert(is_first_time_kept);
  assert(is_correction_kept);
  assert(is_theft_harmless)
}

inline choose_any_state(node) {
  select (choice : NO_TIME .. UNCORRECTED);
  nodes[node].time = choice;
  nodes[node].wall_time = (node == 0 -> RIGHT : WRONG);
  if
  :: nodes[node].time ->
    nodes[node].origin = (nodes[node].time + origin_shift) % 3 + 1;
    select (choice : 0 .. 1);
    nodes[node].is_established = choice
  :: else
  fi;
  select (choice : 0 .. 1);
  choice = choice && (node != PROXY || nodes[node].time);
  nodes[node].generation = choice;
  nodes[node].settled_generation = choice;
  nodes[node].has_proof = choice;
  /* Store 0 may have counted votes that have been withdrawn since. */
  if
  :: node == 0 && !nodes[node].time -> nodes[node].generation++; nodes[node].has_proof = false
  :: skip
  fi;
  nodes[node].vote = choice
}

inline check_convergence() {
  select (origin_shift : 0 .. 2);
  for (self : 0 .. PROXY) { choose_any_state(self) }
  if
  :: heard = 15
  :: heard = 11 /* Store 2 is down. */
  fi;
  d_step {
    has_waited = true;
    for (round_index : 1 .. 4) {
      for (self : 0 .. PROXY) {
        if
        :: (heard >> self) & 1 -> run_node()
        :: else
        fi
      }
    }
    has_converged = nodes[0].time && AGREE(0, 1) && AGREE(0, PROXY) && (heard == 11 || AGREE(0, 2));
    assert(has_converged)
  }
}

active proctype run_cluster() {
  byte self, heard, first_store, choice, origin_shift;
  bool has_waited, had_first_time, is_correction_requested;

  atomic {
    if
#if !defined(ONLY_T2) && !defined(ONLY_T3) && !defined(ONLY_T4)
    :: property = 1
#endif
#if !defined(ONLY_T1) && !defined(ONLY_T3) && !defined(ONLY_T4)
    :: property = 2
#endif
#if !defined(ONLY_T1) && !defined(ONLY_T2) && !defined(ONLY_T4)
    :: property = 3
#endif
#if !defined(ONLY_T1) && !defined(ONLY_T2) && !defined(ONLY_T3)
    :: check_convergence(); goto end
#endif
    fi;
    select (choice : 0 .. 1);
    for (self : 0 .. PROXY) {
      set_time(self, (property == 2 -> UNCORRECTED : RIGHT), FIRST_ORIGIN, (choice || property == 3));
      SELF.wall_time = SELF.time
    }
    /* An earlier correction, which store 0 has forgotten. */
    if
    :: property == 2 ->
      first_generation = 1;
      for (self : 1 .. PROXY) {
        SELF.settled_generation = 1;
        SELF.generation = 1;
        SELF.vote = 1;
        SELF.has_proof = true
      }
    :: skip
    fi;
    self = 0;
    choice = 0
  }

  do
  :: atomic {
    select (self : 0 .. PROXY);
    select (heard : 1 .. 7);
    heard = (heard << (self + 1) | heard >> (PROXY - self)) & 15; /* Skips the bit of `self`. */
    select (choice : 0 .. 1);
    if
    :: self == PROXY || choice && !SELF.time -> select (first_store : 0 .. STORE_COUNT - 1)
    :: else
    fi;
    d_step {
      has_waited = choice;
      had_first_time = SELF.time && SELF.origin == FIRST_ORIGIN;
      if
      :: property == 3 && (self == STOLEN_STORE || self == PROXY || has_waited && !HEARS(PROXY))
      :: else -> run_node(); check_step(had_first_time)
      fi;
      self = 0; heard = 0; first_store = 0; choice = 0; has_waited = false; had_first_time = false
    }
  }
  :: atomic {
    property != 3 && restart_count < MAX_RESTART_COUNT - (property == 2 && !is_correction_requested) ->
    restart_count++;
    select (self : 0 .. PROXY);
    if
    :: self == PROXY || self == 0 && property == 2 && !nodes[1].has_file -> erase_disk(self)
    :: self != PROXY && property == 1 ->
      SELF.wall_time = WRONG;
      has_wrong_majority = has_wrong_majority || self != 2
    :: self != PROXY ->
      /* Once it has started with the new generation, its wall clock is an ordinary wrong one. */
      SELF.wall_time = (self == 2 && property == 2 && SELF.generation > 0 -> WRONG : SELF.wall_time)
    fi;
    restart_node(self);
    self = 0
  }
  /* The operator corrects stores 0 and 1. */
  :: d_step {
    property == 2 && !is_correction_requested ->
    is_correction_requested = true;
    restart_count++;
    for (store : 0 .. 1) {
      nodes[store].wall_time = RIGHT;
      nodes[store].has_file = true;
      restart_node(store)
    }
    skip
  }
  /* A store's time becomes established. */
  :: atomic {
    select (self : 0 .. STORE_COUNT - 1);
    SELF.is_established = SELF.is_established || SELF.time && !nodes[1].has_file && !nodes[0].has_file &&
        (property != 1 || SELF.origin == FIRST_ORIGIN ||
         nodes[0].origin != FIRST_ORIGIN && nodes[1].origin != FIRST_ORIGIN &&
         nodes[2].origin != FIRST_ORIGIN && nodes[PROXY].origin != FIRST_ORIGIN);
    self = 0
  }
  /* The thief sends anything but another store's signature. */
  :: atomic {
    property == 3 ->
    select (choice : 0 .. 1);
    nodes[STOLEN_STORE].generation = choice;
    select (choice : 0 .. 2);
    nodes[STOLEN_STORE].vote = choice;
    select (choice : NO_TIME .. WRONG);
    set_time(STOLEN_STORE, choice, 0, true);
    choice = 0
  }
  od;
end:
}
