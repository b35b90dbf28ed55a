package org.sigedge;

/** Supplies the JWT of each handshake, on a thread of its own, within 30 s. */
public interface TokenProvider {
  /**
   * May return a cached token that has not expired, unless `wasRefused`. Null or an exception fails
   * the handshake, which is then retried.
   */
  String getToken(boolean wasRefused) throws Exception;
}
