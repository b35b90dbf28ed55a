package org.sigedge;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.ProviderException;
import java.security.Signature;
import java.util.Objects;

/** The sigedge_session_* functions of sigedge.h. Every ByteBuffer must be direct. */
final class Session {
  static {
    System.loadLibrary("sigedge_jni");
  }

  static ByteBuffer copyToBuffer(byte[] bytes) {
    return ByteBuffer.allocateDirect(bytes.length).put(bytes);
  }

  static ByteBuffer encodeTexts(String... texts) {
    StringBuilder joined = new StringBuilder();
    for (String text : texts) {
      if (text != null && text.indexOf('\0') >= 0) {
        throw new IllegalArgumentException("text contains a NUL character, expected none");
      }
      joined.append(text == null ? "" : text).append('\0');
    }
    return copyToBuffer(joined.toString().getBytes(StandardCharsets.UTF_8));
  }

  static ByteBuffer encodeConfig(Config config) {
    if (config.tokenProvider == null) {
      Objects.requireNonNull(config.privateKey, "privateKey is null, expected an EC key");
    } else if (config.certificatePem != null || config.privateKey != null) {
      throw new IllegalArgumentException(
          "tokenProvider and a certificate or key are set, expected only one");
    }
    if (config.tlsPort < 0 || config.tlsPort > 65535) {
      throw new IllegalArgumentException("tlsPort is " + config.tlsPort + ", expected 0 to 65535");
    }
    return encodeTexts(config.proxies, config.serviceName, config.certificatePem,
        config.authorityPem, config.instance, config.user, Integer.toString(config.tlsPort),
        config.tokenProvider != null ? "token" : "");
  }

  /** An empty result fails the handshake, which is then retried. */
  static byte[] signDigest(PrivateKey privateKey, byte[] digest) {
    try {
      Signature signature = Signature.getInstance("NONEwithECDSA");
      signature.initSign(privateKey);
      signature.update(digest);
      return signature.sign();
    } catch (GeneralSecurityException | ProviderException error) {
      return new byte[0];
    }
  }

  /** A null result fails the handshake, which is then retried. */
  static ByteBuffer fetchToken(TokenProvider provider, boolean wasRefused) {
    try {
      return encodeTexts(Objects.requireNonNull(provider.getToken(wasRefused)));
    } catch (Exception error) {
      return null;
    }
  }

  static native long create(ByteBuffer config);
  static native byte[] saveState(long handle, long nowUs);
  static native boolean resume(long handle, long nowUs, ByteBuffer state, int size);
  static native void closeFlow(long handle);
  static native void destroy(long handle);

  static native Event takeEvent(long handle);
  static native Status getStatus(long handle);
  static native long getDeadline(long handle);
  static native void handleTimeout(long handle, long nowUs);

  /** Returns the message ID, or a negative sigedge_result. */
  static native long sendMessage(long handle, long nowUs, ByteBuffer data, int size);
  static native void receiveDatagram(
      long handle, long nowUs, boolean isIpv6, ByteBuffer data, int size);
  static native void receiveStream(
      long handle, long nowUs, long streamId, ByteBuffer data, int size);
  static native void completeSignature(
      long handle, long nowUs, long requestId, ByteBuffer signature, int size);
  static native void provideToken(long handle, long nowUs, ByteBuffer token);
  static native void notifyStreamConnected(long handle, long nowUs, long streamId);

  static native void notifyStreamClosed(long handle, long nowUs, long streamId, ByteBuffer reason);

  static native void notifyNetworkChange(long handle, long nowUs);
  static native void notifySleep(long handle, long nowUs);
  static native void notifyWake(long handle, long nowUs);
  static native void setCredentials(long handle, long nowUs, ByteBuffer config);
  static native void setProxies(long handle, ByteBuffer proxies);
  static native boolean setNat64Address(long handle, ByteBuffer address);
}
