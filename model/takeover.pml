/*
 * Invariants I1 to I6 for one flow, served by several proxies that never talk to each other.
 *
 * Checked properties:
 *   P3  No (key, nonce) pair seals two datagrams.
 *   P4  No datagram is accepted twice, by any proxy or by the phone.
 *
 * A flow's key depends on the direction and the epoch, and its nonce on the sequence number, so a
 * datagram is reduced to those fields. The network keeps every datagram forever, and delivers any
 * of them to any receiver at any time. That covers loss, delay, reordering and replay, a process
 * that pauses without noticing, and a datagram that is held during a store read.
 *
 * A worker may load the flow at any time, and send under its epoch before it has accepted anything.
 * That covers the prompt from an address hint, whatever the hint contains, and route alerts.
 *
 * Defining one of the WITHOUT_ macros removes a part of an invariant. `model/verify` runs them all.
 */

/* Bounds the datagrams in each direction. */
#ifndef MAX_DATAGRAM_COUNT
#define MAX_DATAGRAM_COUNT 2
#endif
/* Bounds the total of restarts, epoch changes and route replacements. */
#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 2
#endif

#define PROXY_COUNT 2
#define WORKERS_PER_PROXY 2
#define OWNER_INDEX 0 /* The worker that the flow ID selects. */

/* The worker index is in the top bits of a downlink sequence number. */
#define get_first_sequence(worker_index) (16 * (worker_index) + 1)

typedef Datagram {
  byte epoch;
  byte sequence;
  byte echo;        /* Downlink only. */
  bool is_resync;   /* Downlink only. */
  byte proxy_index; /* Resync only. */
  bool is_accepted  /* For P4; no protocol step reads it. */
}

/* Everything that was sent in one direction. */
typedef Network {
  Datagram datagrams[MAX_DATAGRAM_COUNT];
  byte count
}

/* proxy::Worker, with its entry for the flow. */
typedef Worker {
  byte epoch;
  byte next_sequence;
  bool is_flow_resident;
  byte highest_accepted;
  byte rejected_bitmap; /* DenseReplayWindow: bit n is sequence number n. */
  byte replay_floor     /* ReplayFloorTable. */
}

typedef Proxy {
  byte epoch;
  Worker workers[WORKERS_PER_PROXY]
}

/* client::Route, with a SparseReplayWindow of two entries. */
typedef Route {
  byte epoch;
  byte min_echo;
  byte window_floor;
  byte highest_accepted
}

Network uplinks, downlinks;
Proxy proxies[PROXY_COUNT];
Route routes[PROXY_COUNT];
byte phone_sequence = 1;

byte last_epoch, fault_count;
hidden byte loop_index, is_nonce_reused;

/* The properties. */

inline seal_datagram(network, key_epoch, counter) {
  for (loop_index : 1 .. network.count) {
    is_nonce_reused = (network.datagrams[loop_index - 1].epoch == key_epoch &&
                       network.datagrams[loop_index - 1].sequence == counter);
#ifndef ONLY_P4
    assert(!is_nonce_reused)
#endif
  }
  network.datagrams[network.count].epoch = key_epoch;
  network.datagrams[network.count].sequence = counter;
  counter++;
  network.count++
}

inline accept_datagram(received) {
#ifndef ONLY_P3
  assert(!received.is_accepted);
#endif
  received.is_accepted = true
}

/* The proxy. */

#define WORKER proxies[proxy].workers[worker]

inline replace_process_epoch() {
  last_epoch++;
  proxies[proxy].epoch = last_epoch
}

/* I4: the epoch, the window and the floor change in one step. */
inline adopt_process_epoch(state) {
  state.epoch = proxies[proxy].epoch;
  state.highest_accepted = 0;
  state.rejected_bitmap = 0;
  state.replay_floor = 0
}

inline start_workers() {
  for (loop_index : 0 .. WORKERS_PER_PROXY - 1) {
    adopt_process_epoch(proxies[proxy].workers[loop_index]);
    proxies[proxy].workers[loop_index].is_flow_resident = false;
    proxies[proxy].workers[loop_index].next_sequence = get_first_sequence(loop_index)
  }
}

inline restart_proxy() {
#ifndef WITHOUT_I1_NEW_EPOCH
  replace_process_epoch();
#endif
  start_workers()
}

inline load_flow() {
  WORKER.is_flow_resident = true;
  WORKER.highest_accepted = WORKER.replay_floor;
  WORKER.rejected_bitmap = (2 << WORKER.replay_floor) - 2;
#ifdef WITHOUT_I2_WORKER_COUNTER
  WORKER.next_sequence = get_first_sequence(worker)
#endif
}

inline evict_flow() {
#ifndef WITHOUT_I4_FLOOR
  WORKER.replay_floor = WORKER.highest_accepted;
#endif
  WORKER.is_flow_resident = false;
  WORKER.highest_accepted = 0;
  WORKER.rejected_bitmap = 0
}

/* Fencing after a pause takes the same step. */
inline clear_full_floor_table() {
#ifdef WITHOUT_I4_EPOCH_CHANGE
  WORKER.replay_floor = 0
#else
  replace_process_epoch();
  adopt_process_epoch(WORKER)
#endif
}

inline send_downlink(echoed_sequence) {
  downlinks.datagrams[downlinks.count].echo = echoed_sequence;
  seal_datagram(downlinks, WORKER.epoch, WORKER.next_sequence)
}

#ifdef WITHOUT_I3_EPOCH_CHECK
#define has_current_epoch(datagram) true
#else
#define has_current_epoch(datagram) (datagram.epoch == WORKER.epoch)
#endif

inline receive_uplink(input) {
  if
  :: !has_current_epoch(input) && downlinks.count < MAX_DATAGRAM_COUNT ->
    downlinks.datagrams[downlinks.count].is_resync = true;
    downlinks.datagrams[downlinks.count].proxy_index = proxy;
    send_downlink(input.sequence)
  :: has_current_epoch(input) && !(WORKER.rejected_bitmap & (1 << input.sequence)) ->
    accept_datagram(input);
    WORKER.rejected_bitmap = WORKER.rejected_bitmap | (1 << input.sequence);
    WORKER.highest_accepted = (input.sequence > WORKER.highest_accepted ->
                               input.sequence : WORKER.highest_accepted)
  :: else
  fi
}

#ifdef WITHOUT_I5_OWNER_CHECK
#define IS_OWNER true
#else
#define IS_OWNER (worker == OWNER_INDEX)
#endif

proctype run_worker(byte proxy, worker) {
  byte chosen;
  do
  :: d_step { IS_OWNER && !WORKER.is_flow_resident -> load_flow() }
  :: d_step { WORKER.is_flow_resident -> evict_flow() }
  :: atomic {
      WORKER.is_flow_resident ->
      select (chosen : 0 .. uplinks.count - 1);
      d_step { receive_uplink(uplinks.datagrams[chosen]); chosen = 0 }
    }
  :: d_step {
      WORKER.is_flow_resident && downlinks.count < MAX_DATAGRAM_COUNT ->
      send_downlink(WORKER.highest_accepted)
    }
  :: d_step { fault_count < MAX_FAULT_COUNT -> clear_full_floor_table(); fault_count++ }
  :: d_step { WORKER.epoch != proxies[proxy].epoch -> adopt_process_epoch(WORKER) }
  :: d_step { worker == 0 && fault_count < MAX_FAULT_COUNT -> restart_proxy(); fault_count++ }
  od
}

/* The phone. */

#define ROUTE routes[proxy]

inline open_epoch(new_epoch) {
#ifdef WITHOUT_I2_PHONE_COUNTER
  phone_sequence = 1;
#endif
  ROUTE.epoch = new_epoch;
  ROUTE.min_echo = phone_sequence;
  ROUTE.window_floor = 0;
  ROUTE.highest_accepted = 0
}

#ifdef WITHOUT_I3_TRIGGER_CHECK
#define has_fresh_trigger(datagram) true
#else
#define has_fresh_trigger(datagram) (datagram.echo >= ROUTE.min_echo)
#endif

#ifdef WITHOUT_I6_ECHO_CHECK
#define has_fresh_echo(datagram) true
#else
#define has_fresh_echo(datagram) (datagram.echo >= ROUTE.min_echo)
#endif

inline receive_downlink(input) {
  if
  :: input.is_resync && input.proxy_index == proxy && has_fresh_trigger(input) ->
    accept_datagram(input);
    open_epoch(input.epoch)
  :: !input.is_resync && input.epoch == ROUTE.epoch && has_fresh_echo(input) &&
     input.sequence > ROUTE.window_floor && input.sequence != ROUTE.highest_accepted ->
    accept_datagram(input);
    if
    :: input.sequence < ROUTE.highest_accepted -> ROUTE.window_floor = input.sequence
    :: else ->
      ROUTE.window_floor = ROUTE.highest_accepted;
      ROUTE.highest_accepted = input.sequence
    fi
#ifdef WITHOUT_I6_RESYNC_AFTER_PROMPT
  /* A prompt would save a round trip if it opened its epoch, but it echoes nothing fresh. */
  :: !input.is_resync && input.echo == 0 && input.epoch != ROUTE.epoch ->
    accept_datagram(input);
    open_epoch(input.epoch)
#endif
  :: else
  fi
}

/* One route of the phone. All routes share `phone_sequence`. */
proctype run_route(byte proxy) {
  byte chosen;
  do
  :: d_step {
      uplinks.count < MAX_DATAGRAM_COUNT ->
      seal_datagram(uplinks, ROUTE.epoch, phone_sequence)
    }
  :: atomic {
      downlinks.count > 0 ->
      select (chosen : 0 .. downlinks.count - 1);
      d_step { receive_downlink(downlinks.datagrams[chosen]); chosen = 0 }
    }
  /* The phone drops the route, and gets it back from a current or from an outdated route list. */
  :: d_step { fault_count < MAX_FAULT_COUNT -> open_epoch(proxies[proxy].epoch); fault_count++ }
  :: d_step { fault_count < MAX_FAULT_COUNT -> open_epoch(proxy + 1); fault_count++ }
  od
}

init {
  byte proxy, worker;
  atomic {
    for (proxy : 0 .. PROXY_COUNT - 1) {
      replace_process_epoch();
      start_workers();
      open_epoch(proxies[proxy].epoch);
      run run_route(proxy);
      for (worker : 0 .. WORKERS_PER_PROXY - 1) { run run_worker(proxy, worker) }
    }
  }
}
