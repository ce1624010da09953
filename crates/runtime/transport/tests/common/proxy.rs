//! A TCP proxy that does to its connections what bad networks and bad people do.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// What happens to each direction of a connection, after a random number of bytes below the one given.
#[derive(Clone, Copy)]
pub enum Harm {
    None,
    Cut(usize),
    Corrupt(usize),
    Replay(usize),
}

#[derive(Default)]
pub struct Control {
    pub connections: AtomicU64,
    /// Connections numbered below this swallow everything for good, and never close.
    dead_below: AtomicU64,
    /// While set, new connections are born dead.
    black_hole: AtomicBool,
    /// Whether dead connections still carry what the dialer sends.
    pub one_way: AtomicBool,
    /// The start of everything that was carried.
    pub overheard: Mutex<Vec<u8>>,
    graveyard: Mutex<Vec<TcpStream>>,
}

pub struct Proxy {
    pub address: SocketAddr,
    pub control: Arc<Control>,
}

impl Proxy {
    pub fn start(target: SocketAddr, harm: Harm) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Self { address: listener.local_addr().unwrap(), control: Arc::default() };
        let control = proxy.control.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(target) else { continue };
                let number = control.connections.fetch_add(1, SeqCst);
                if control.black_hole.load(SeqCst) {
                    control.dead_below.fetch_max(number + 1, SeqCst);
                }
                let ends = [(near.try_clone().unwrap(), far.try_clone().unwrap(), true), (far, near, false)];
                for (from, to, outbound) in ends {
                    let pipe = Pipe { from, to, number, outbound, control: control.clone() };
                    thread::spawn(move || pipe.run(harm));
                }
            }
        });
        proxy
    }

    pub fn open_black_hole(&self) {
        self.control.black_hole.store(true, SeqCst);
        self.control.dead_below.fetch_max(self.connections(), SeqCst);
    }

    /// Lets new connections through. The old ones stay silent, as if their backoff had grown endless.
    pub fn heal(&self) {
        self.control.black_hole.store(false, SeqCst);
    }

    pub fn connections(&self) -> u64 {
        self.control.connections.load(SeqCst)
    }
}

struct Pipe {
    from: TcpStream,
    to: TcpStream,
    number: u64,
    outbound: bool,
    control: Arc<Control>,
}

impl Pipe {
    fn run(mut self, harm: Harm) {
        self.carry(harm).ok();
        if self.number < self.control.dead_below.load(SeqCst) {
            self.control.graveyard.lock().push(self.to);
        } else {
            self.to.shutdown(Shutdown::Both).ok();
            self.from.shutdown(Shutdown::Both).ok();
        }
    }

    fn is_dead(&self) -> bool {
        self.number < self.control.dead_below.load(SeqCst)
            && !(self.outbound && self.control.one_way.load(SeqCst))
    }

    fn carry(&mut self, harm: Harm) -> io::Result<()> {
        self.to.set_nodelay(true)?;
        let mut random = StdRng::seed_from_u64(self.number * 2 + u64::from(self.outbound));
        let mut until_harm = match harm {
            Harm::None => usize::MAX,
            Harm::Cut(bytes) | Harm::Corrupt(bytes) | Harm::Replay(bytes) => random.random_range(0..bytes),
        };
        let mut buffer = vec![0; 32 << 10];
        while let count @ 1.. = self.from.read(&mut buffer)? {
            if self.is_dead() {
                continue;
            }
            if until_harm < count {
                match harm {
                    Harm::Corrupt(_) => buffer[until_harm] ^= 1 << random.random_range(0..8),
                    Harm::Replay(_) => self.to.write_all(&buffer[..count])?,
                    _ => return self.to.write_all(&buffer[..until_harm]),
                }
            }
            until_harm = until_harm.checked_sub(count).unwrap_or(usize::MAX);
            self.overhear(&buffer[..count]);
            self.to.write_all(&buffer[..count])?;
        }
        Ok(())
    }

    fn overhear(&self, bytes: &[u8]) {
        let mut overheard = self.control.overheard.lock();
        if overheard.len() < 1 << 20 {
            overheard.extend_from_slice(bytes);
        }
    }
}
