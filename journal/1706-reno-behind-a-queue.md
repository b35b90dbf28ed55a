# 1706: Reno behind a gateway's own queue
