//! With no command, the user's terminal is the guest's console.

use std::fs::File;
use std::io::{Read, Write};
use std::process::Command;
use std::sync::{Arc, Mutex};

use rustix::pty::{OpenptFlags, grantpt, ioctl_tiocgptpeer, openpt, ptsname, unlockpt};
use rustix::termios::{LocalModes, tcgetattr};
use spanvm_acceptance::{Process, Sandbox, guest};

use crate::{LIMIT, linux, wait_until};

const PROMPT: &str = "root@guest:/job# ";

/// The user's side of a pseudo-terminal.
struct Terminal {
    keyboard: File,
    /// Kept open, so that the terminal outlives the programs on it.
    device: File,
    screen: Arc<Mutex<String>>,
}

impl Terminal {
    fn new() -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let keyboard = File::from(openpt(flags).unwrap());
        grantpt(&keyboard).and_then(|()| unlockpt(&keyboard)).unwrap();
        let device = File::from(ioctl_tiocgptpeer(&keyboard, flags).unwrap());
        let screen = Arc::new(Mutex::new(String::new()));
        let (mut output, shown) = (keyboard.try_clone().unwrap(), screen.clone());
        std::thread::spawn(move || {
            let mut bytes = [0; 4096];
            while let Ok(count @ 1..) = output.read(&mut bytes) {
                shown.lock().unwrap().push_str(&String::from_utf8_lossy(&bytes[..count]));
            }
        });
        Self { keyboard, device, screen }
    }

    /// Starts a command as a login would, with this as its controlling terminal.
    fn start(&self, sandbox: &Sandbox, command: &Command) -> Process {
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"exec setsid --ctty --wait "$@" <>"$0" >&0"#]);
        shell.arg(ptsname(&self.keyboard, Vec::new()).unwrap().to_str().unwrap());
        sandbox.start(shell.arg(command.get_program()).args(command.get_args()))
    }

    fn press(&mut self, keys: &str) {
        self.keyboard.write_all(keys.as_bytes()).unwrap();
    }

    /// Waits for some text, and clears the screen up to its end.
    #[track_caller]
    fn expect(&self, text: &str) {
        wait_until(&format!("the screen shows {text:?}"), || {
            let mut screen = self.screen.lock().unwrap();
            screen.find(text).map(|start| drop(screen.drain(..start + text.len())))
        });
    }

    fn is_raw(&self) -> bool {
        !tcgetattr(&self.device).unwrap().local_modes.contains(LocalModes::ICANON)
    }
}

#[test]
fn terminal_is_raw_until_ctrl_a_detaches_or_stops() {
    let (sandbox, mut terminal) = (Sandbox::new(), Terminal::new());
    let run = terminal.start(&sandbox, &linux(&sandbox, "--cpus 2"));
    terminal.expect(PROMPT);
    assert!(terminal.is_raw());
    terminal.press("kept=21; sh -c 'echo $((5 + 5))th; exec sleep 9999'\r");
    terminal.expect("10th");
    terminal.press("\x03");
    terminal.expect(PROMPT);

    terminal.press("\x01d");
    assert_eq!(run.finish(LIMIT).code, Some(0));
    assert!(!terminal.is_raw());
    assert_eq!(sandbox.status()["state"], "running");

    let attach = terminal.start(&sandbox, &sandbox.spanvm("attach"));
    wait_until("the terminal is raw", || terminal.is_raw().then_some(()));
    terminal.press("echo $((kept * 2))nd\r");
    terminal.expect("42nd");
    terminal.press("\x01x");
    assert_eq!(attach.finish(LIMIT).code, Some(0));
    assert!(!terminal.is_raw());
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn console_works_through_pipes() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut linux(&sandbox, ""));
    run.wait_for(PROMPT, LIMIT);
    run.send(b"echo $((6 * 7))nd; exit\n");
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(0) && finished.stdout.contains("42nd"), "{finished}");
}

#[test]
fn debians_own_kernel_boots_to_a_shell() {
    let (sandbox, debian) = (Sandbox::new(), guest("debian"));
    let mut command = sandbox.spanvm("run");
    command.arg("--kernel").arg(debian.join("Image")).arg("--initrd").arg(debian.join("initrd"));
    let mut run = sandbox.start(command.args(["--append", "console=ttyS0", "--cpus", "2"]));
    run.wait_for("~ # ", LIMIT);
    run.send(b"echo $(uname -m) has $(nproc); poweroff -f\n");
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(0) && finished.stdout.contains("riscv64 has 2"), "{finished}");
}
