package org.sigedge;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;

/** The types and members are those of sigedge_event in sigedge.h. */
public final class Event {
  public enum Type {
    MESSAGE, SEND_ACKNOWLEDGED, SEND_FAILED, STATUS_CHANGED, HANDSHAKE_FAILED, CREDENTIAL_ERROR,
    CLIENT_FAILED, CERTIFICATE_EXPIRING,
    SEND_DATAGRAM, OPEN_STREAM, WRITE_STREAM, CLOSE_STREAM, RESOLVE_NAMES, REPLACE_UDP_SOCKETS,
    SIGNATURE_REQUESTED, TOKEN_REQUESTED
  }

  private static final Type[] TYPES = Type.values();

  public final Type type;
  public final byte[] message;
  public final long messageId;
  public final String error;
  public final long expiryTime;
  public final boolean isRefused;
  final long streamId;
  final InetSocketAddress destination;
  final int stallTimeoutMs;
  final int maxSegmentSize;

  Event(int type, byte[] message, long messageId, byte[] error, long expiryTime, long streamId,
      byte[] ip, int port, int stallTimeoutMs, int maxSegmentSize, boolean isRefused)
      throws UnknownHostException {
    this.type = TYPES[type];
    this.message = message;
    this.messageId = messageId;
    this.error = error == null ? null : new String(error, StandardCharsets.UTF_8);
    this.expiryTime = expiryTime;
    this.isRefused = isRefused;
    this.streamId = streamId;
    this.destination = new InetSocketAddress(InetAddress.getByAddress(ip), port);
    this.stallTimeoutMs = stallTimeoutMs;
    this.maxSegmentSize = maxSegmentSize;
  }

  static Event createResolveNames() throws UnknownHostException {
    return new Event(
        Type.RESOLVE_NAMES.ordinal(), new byte[0], 0, null, 0, 0, new byte[4], 0, 0, 0, false);
  }
}
