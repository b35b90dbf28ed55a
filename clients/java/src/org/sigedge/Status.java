package org.sigedge;

import java.nio.charset.StandardCharsets;

/** The members are those of sigedge_status in sigedge.h. */
public final class Status {
  public enum State { CONNECTING, CONNECTED, INTERRUPTED, ASLEEP }

  public enum Transport { UDP, TCP }

  public final State state;
  public final Transport transport;
  public final String proxy;
  public final int answeringRouteCount;
  public final long handshakeCount;

  Status(int state, int transport, byte[] proxy, int answeringRouteCount, long handshakeCount) {
    this.state = State.values()[state];
    this.transport = Transport.values()[transport];
    this.proxy = new String(proxy, StandardCharsets.UTF_8);
    this.answeringRouteCount = answeringRouteCount;
    this.handshakeCount = handshakeCount;
  }
}
