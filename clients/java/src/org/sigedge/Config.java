package org.sigedge;

import java.security.PrivateKey;

/**
 * The members are those of sigedge_config in sigedge.h. Set either `tokenProvider`, or
 * `certificatePem` and `privateKey`.
 */
public final class Config {
  /** "IP:PORT", or several separated by commas. */
  public String proxies;

  public String serviceName;
  public String certificatePem;
  public String authorityPem;
  public String instance;
  public int tlsPort;

  /** An EC key that can sign with NONEwithECDSA. It is never exported. */
  public PrivateKey privateKey;

  public TokenProvider tokenProvider;

  /** With `tokenProvider`, saved state needs any name of the tokens' owner. */
  public String user;
}
