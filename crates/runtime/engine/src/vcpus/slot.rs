//! A vCPU slot: where a vCPU is kept on its node, and how other threads reach it.
//!
//! A worker takes the vCPU out of its slot to run it. A request for a vCPU that is in its slot is applied on the spot, by
//! the sender. One for a vCPU that is out waits in the slot, and the vCPU is kicked; its worker applies every request
//! before it puts the vCPU back. So an idle or parked vCPU delays nobody, and no request is lost or reordered.
//!
//! A vCPU that can run always has a task in the scheduler, or is out with a worker.

use spanvm_sync::{Level, Mutex};

/// What a slot needs of the node for one operation. It is called with the slot locked.
pub(super) trait Driver {
    type Vcpu;
    type Request;

    fn apply(&mut self, vcpu: &mut Self::Vcpu, request: Self::Request);
    fn poll_runnable(&mut self, vcpu: &mut Self::Vcpu) -> bool;
    fn is_boosted(&self, vcpu: &Self::Vcpu) -> bool;
    fn set_kicked(&mut self, is_kicked: bool);
    /// Gives the scheduler a task, which will lead to one call of [`Slot::take`].
    fn schedule(&mut self, vcpu: &Self::Vcpu);
}

#[repr(align(64))]
pub(super) struct Slot<V, R>(Mutex<State<V, R>>);

struct State<V, R> {
    vcpu: Option<Box<V>>,
    requests: Vec<R>,
    /// Whether the vCPU is running, or waits only for a worker.
    is_scheduled: bool,
    /// How many tasks the scheduler has for this slot. There is a second if the vCPU was boosted while it waited.
    tasks: u8,
}

/// Where a slot's vCPU is.
pub(super) enum Whereabouts<'a, V> {
    Running,
    Runnable,
    Waiting(&'a V),
}

impl<V, R> Slot<V, R> {
    pub fn new(vcpu: V) -> Self {
        let state = State { vcpu: Some(Box::new(vcpu)), requests: Vec::new(), is_scheduled: false, tasks: 0 };
        Self(Mutex::new(Level::Slot, state))
    }

    /// Takes the vCPU out for one of its tasks, unless another task has done so already.
    pub fn take(&self) -> Option<Box<V>> {
        let state = &mut *self.0.lock();
        state.tasks -= 1;
        state.vcpu.take_if(|_| state.is_scheduled)
    }

    /// Returns the vCPU, with every request applied.
    pub fn put_back(&self, mut vcpu: Box<V>, driver: &mut impl Driver<Vcpu = V, Request = R>) {
        let state = &mut *self.0.lock();
        assert!(state.vcpu.is_none(), "a slot has one vCPU");
        state.requests.drain(..).for_each(|request| driver.apply(&mut vcpu, request));
        driver.set_kicked(false);
        (state.vcpu, state.is_scheduled) = (Some(vcpu), false);
        state.schedule_if_runnable(driver);
    }

    /// Changes the vCPU with the slot unlocked, while no worker runs, and then gives it a request.
    pub fn change(
        &self,
        change: impl FnOnce(&mut V),
        request: R,
        driver: &mut impl Driver<Vcpu = V, Request = R>,
    ) {
        let mut vcpu = self.0.lock().vcpu.take().expect("no vCPU runs while the world is stopped");
        change(&mut vcpu);
        let state = &mut *self.0.lock();
        state.requests.drain(..).chain([request]).for_each(|request| driver.apply(&mut vcpu, request));
        state.vcpu = Some(vcpu);
        state.schedule_if_runnable(driver);
    }

    pub fn request(&self, request: R, driver: &mut impl Driver<Vcpu = V, Request = R>) {
        let state = &mut *self.0.lock();
        state.deliver(request, driver);
        state.schedule_if_runnable(driver);
    }

    /// Gives the vCPU a request that depends on where it is, and that cannot make it runnable.
    pub fn probe(
        &self,
        request: impl FnOnce(Whereabouts<V>) -> R,
        driver: &mut impl Driver<Vcpu = V, Request = R>,
    ) {
        let state = &mut *self.0.lock();
        let request = request(match &state.vcpu {
            None => Whereabouts::Running,
            Some(_) if state.is_scheduled => Whereabouts::Runnable,
            Some(vcpu) => Whereabouts::Waiting(vcpu),
        });
        state.deliver(request, driver);
    }

    /// Looks at the vCPU, if it waits.
    pub fn look_if_waiting<T>(&self, look: impl FnOnce(&V) -> T) -> Option<T> {
        let state = self.0.lock();
        state.vcpu.as_deref().filter(|_| !state.is_scheduled).map(look)
    }

    pub fn schedule_if_runnable(&self, driver: &mut impl Driver<Vcpu = V, Request = R>) {
        self.0.lock().schedule_if_runnable(driver);
    }

    /// Changes a vCPU that has not run on this node yet.
    pub fn install(&self, change: impl FnOnce(&mut V)) {
        change(self.0.lock().vcpu.as_mut().expect("nothing runs until all vCPUs have come"));
    }

    /// The vCPU, while the world is stopped.
    pub fn get_mut(&mut self) -> &mut V {
        self.0.get_mut().vcpu.as_mut().expect("no vCPU runs while the world is stopped")
    }
}

impl<V, R> State<V, R> {
    fn deliver(&mut self, request: R, driver: &mut impl Driver<Vcpu = V, Request = R>) {
        match &mut self.vcpu {
            Some(vcpu) => driver.apply(vcpu, request),
            None => {
                self.requests.push(request);
                driver.set_kicked(true);
            }
        }
    }

    fn schedule_if_runnable(&mut self, driver: &mut impl Driver<Vcpu = V, Request = R>) {
        let Some(vcpu) = &mut self.vcpu else { return };
        self.is_scheduled = self.is_scheduled || driver.poll_runnable(vcpu);
        if self.is_scheduled && (self.tasks == 0 || self.tasks == 1 && driver.is_boosted(vcpu)) {
            self.tasks += 1;
            driver.schedule(vcpu);
        }
    }
}
