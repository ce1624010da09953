//! A node's port, called by a stranger with a damaged handshake, or by a holder of the key who then says anything.
//! It hangs up in the end, and a stranger never becomes a client.

#![no_main]

mod damage;

use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use damage::{Edit, damaged};
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use spanvm_transport::{ClientStream, Keys, Transport, VERSION};
use spanvm_units::NodeId;

/// Hellos that are sound, after the version: of a client, and of node 2's urgent lane to node 1.
const HELLOS: [&[u8]; 3] = [&[], &[1], &[2, 2, 1, 0, 1, 0]];

#[derive(Arbitrary, Debug)]
enum Call<'a> {
    Stranger(Vec<Edit<'a>>),
    /// The edits are to the sealed records.
    WithKey {
        hello: u8,
        records: Vec<&'a [u8]>,
        edits: Vec<Edit<'a>>,
    },
}

static KEY: LazyLock<(Keys, Arc<ClientConfig>)> = LazyLock::new(|| {
    let (keys, file) = (Keys::generate(), tempfile::NamedTempFile::new().unwrap());
    keys.save(file.path()).unwrap();
    (keys, Arc::new(stock_client(&std::fs::read_to_string(file.path()).unwrap())))
});

libfuzzer_sys::fuzz_target!(|call: Call| {
    let has_client = Arc::new(AtomicBool::new(false));
    let (node, mut socket) = connect(has_client.clone());
    let mut tls = ClientConnection::new(KEY.1.clone(), "spanvm".try_into().unwrap()).unwrap();
    let edits = match &call {
        Call::Stranger(edits) => edits,
        Call::WithKey { hello, records, edits } => {
            tls.complete_io(&mut socket).unwrap();
            let hello = HELLOS[usize::from(hello % 3)];
            let hello = if hello.is_empty() { Vec::new() } else { [&VERSION.to_le_bytes(), hello].concat() };
            for record in [&&hello[..]].into_iter().chain(records) {
                let _ = tls.writer().write(record);
            }
            edits
        }
    };
    let mut sealed = Vec::new();
    while tls.write_tls(&mut sealed).unwrap() > 0 {}
    let _ = socket.write_all(&damaged(&sealed, edits)).and_then(|()| socket.shutdown(Shutdown::Write));
    socket.set_nonblocking(true).unwrap();
    while io::copy(&mut socket, &mut io::sink()).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    {
        node.poll(Some(Duration::from_millis(1)), |_, _, _| Ok(()));
    }
    assert!(matches!(call, Call::WithKey { .. }) || !has_client.load(Ordering::Relaxed));
});

fn connect(has_client: Arc<AtomicBool>) -> (Transport, TcpStream) {
    let serve = move |mut client: ClientStream| {
        has_client.store(true, Ordering::Relaxed);
        let _ = io::copy(&mut client, &mut io::sink());
    };
    // The ports of one address would soon all be in TIME-WAIT.
    let address = SocketAddr::from(([127, 1, rand::random(), rand::random()], 0));
    let node = Transport::new(NodeId(1), TcpListener::bind(address).unwrap(), &KEY.0, serve).unwrap();
    let socket = TcpStream::connect(node.local_address()).unwrap();
    socket.set_nodelay(true).unwrap();
    (node, socket)
}

fn stock_client(pem: &str) -> ClientConfig {
    let pair = rcgen::KeyPair::from_pem(pem).unwrap();
    let certificate = rcgen::CertificateParams::new(["spanvm".into()]).unwrap().self_signed(&pair).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    let key = PrivateKeyDer::Pkcs8(pair.serialize_der().into());
    let builder =
        ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    builder.with_client_auth_cert(vec![certificate.der().clone()], key).unwrap()
}
