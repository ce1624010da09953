//! With no command, the user's terminal is the guest's console.

use spanvm_acceptance::{Sandbox, guest};

use crate::terminal::Terminal;
use crate::{LIMIT, linux, wait_until};

const PROMPT: &str = "root@guest:/job# ";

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
