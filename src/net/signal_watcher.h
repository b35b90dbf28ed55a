#pragma once

#include "net/event_loop.h"

namespace sigedge::net {

// Invokes `callback` on the loop after the process receives `signal_number`. It changes no signal
// mask. At most one watcher per signal may exist; destroying it restores the default action.
class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, int signal_number, Task callback);
  ~SignalWatcher();

 private:
  int signal_number_;
  DescriptorWatcher watcher_;
};

}  // namespace sigedge::net
