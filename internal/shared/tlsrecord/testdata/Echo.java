import java.io.*;
import java.security.*;
import java.security.cert.*;
import java.util.*;
import javax.net.ssl.*;

/** Checks an echo server under each suite. Arguments: the authority's file, the port, and the suites. */
public class Echo {
    public static void main(String[] args) throws Exception {
        // Java then changes keys by itself, both when it reads and when it writes.
        Security.setProperty("jdk.tls.keyLimits", "AES/GCM/NoPadding KeyUpdate 2^16, ChaCha20-Poly1305 KeyUpdate 2^16");
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null);
        trusted.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(args[0])));
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        for (String suite : Arrays.copyOfRange(args, 2, args.length)) {
            try (SSLSocket s = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", Integer.parseInt(args[1]))) {
                s.setTcpNoDelay(true);
                s.setEnabledCipherSuites(new String[] {suite});
                for (int size = 1; size < 60000; size += size / 2 + 1) {
                    byte[] sent = new byte[size];
                    new Random(size).nextBytes(sent);
                    s.getOutputStream().write(sent);
                    if (!Arrays.equals(sent, s.getInputStream().readNBytes(size))) {
                        throw new IOException(suite + ": " + size + " bytes came back changed");
                    }
                    if (!suite.contains("_WITH_")) {
                        s.startHandshake(); // a KeyUpdate, in TLS 1.3
                    }
                }
            }
        }
    }
}
