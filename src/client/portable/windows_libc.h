// The functions of glibc that the client core uses and Windows lacks. Precedes every source file.
#pragma once

#include <ctime>

inline std::time_t timegm(std::tm* time) { return _mkgmtime(time); }
