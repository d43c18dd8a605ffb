//! Kills a node with SIGKILL at a chosen protocol step.
//!
//! A step is armed by creating the file `ROLE.STEP` in the directory that the nodes are given. The
//! first node to reach the step removes the file and dies, before it sends or handles the message.

use std::{fs, path::PathBuf};

use frostproof_coordinator::{Input, Output};
use frostproof_gateway::Gateway;
use frostproof_node::{Actions, Hooks};
use frostproof_protocol::{
    PublicKey,
    wire::{
        CoordinatorToGateway, CoordinatorToSigner, GatewayToCoordinator, GatewayToSigner,
        SignerToCoordinator, SignerToGateway,
    },
};
use frostproof_signer::{Incoming, Outgoing};
use frostproof_store::Command;
use rustix::process::{Signal, getpid, kill_process};

use crate::hooks::{CoordinatorRole, Interceptor, SignerPacket, SignerRole, Step};

pub struct CrashPoints {
    pub directory: PathBuf,
}

impl CrashPoints {
    fn crash_if_armed(&self, role: &str, step: Option<&str>) {
        if let Some(step) = step
            && fs::remove_file(self.directory.join(format!("{role}.{step}"))).is_ok()
        {
            kill_process(getpid(), Signal::KILL).expect("a process may signal itself");
        }
    }
}

impl Interceptor<SignerRole> for CrashPoints {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        message: Incoming,
    ) {
        let name = match &message {
            Incoming::Coordinator(
                CoordinatorToSigner::Sign(_)
                | CoordinatorToSigner::SignBatch(_)
                | CoordinatorToSigner::SignRounds(_),
            ) => Some("receive_package"),
            Incoming::Gateway(GatewayToSigner::Case(_)) => Some("receive_case"),
            Incoming::Gateway(GatewayToSigner::Evidence(_)) => Some("receive_evidence"),
            _ => None,
        };
        self.crash_if_armed("signer", name);
        step.deliver(peer, message);
    }

    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        packet: SignerPacket,
    ) {
        let name = match &packet.message {
            Outgoing::Coordinator(SignerToCoordinator::Commitments { .. }) => {
                Some("send_commitments")
            }
            Outgoing::Coordinator(SignerToCoordinator::Reply { .. }) => Some("send_share"),
            Outgoing::Gateway(SignerToGateway::Headers(_)) => Some("send_headers"),
            Outgoing::Gateway(SignerToGateway::CaseAnswer { .. }) => Some("send_accusation"),
            _ => None,
        };
        self.crash_if_armed("signer", name);
        step.send(peer, packet);
    }
}

impl Interceptor<CoordinatorRole> for CrashPoints {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        input: Input,
    ) {
        let name = match &input {
            Input::Gateway(_, GatewayToCoordinator::Dispatch(_)) => Some("receive_dispatch"),
            Input::Gateway(_, GatewayToCoordinator::CaseOpened { .. }) => Some("receive_case"),
            Input::Signer(_, SignerToCoordinator::Commitments { .. }) => {
                Some("receive_commitments")
            }
            Input::Signer(_, SignerToCoordinator::Reply { .. }) => Some("receive_share"),
            _ => None,
        };
        self.crash_if_armed("coordinator", name);
        step.deliver(peer, input);
    }

    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        output: Output,
    ) {
        let name = match &output {
            Output::Signers(_, CoordinatorToSigner::Sign(_)) => Some("send_package"),
            Output::Gateway(_, CoordinatorToGateway::Signed { .. }) => Some("send_signature"),
            Output::Gateway(_, CoordinatorToGateway::Transcript(_)) => Some("send_transcript"),
            _ => None,
        };
        self.crash_if_armed("coordinator", name);
        step.send(peer, output);
    }
}

impl Hooks<Gateway> for CrashPoints {
    fn intercept_output(
        &mut self,
        (): (),
        output: frostproof_gateway::Output,
        (): (),
        actions: &mut Actions<Gateway>,
    ) {
        use frostproof_gateway::{
            Document,
            Output::{Propose, ProposeResults, SendDocument, SendToCoordinator},
        };

        let name = match &output {
            SendToCoordinator(_, GatewayToCoordinator::Leader { .. }) => Some("announce_term"),
            SendToCoordinator(_, GatewayToCoordinator::DispatchBatch(_)) => Some("send_dispatch"),
            SendDocument(_, Document::Case(_)) => Some("send_case"),
            SendDocument(_, Document::Evidence { .. }) => Some("send_evidence"),
            ProposeResults(..) => Some("propose_result"),
            Propose(command) => match **command {
                Command::Finish { .. } | Command::FinishAt { .. } => Some("propose_result"),
                Command::OpenCase(_) => Some("propose_case"),
                Command::Exclude { .. } => Some("propose_exclusion"),
                Command::Ban { .. } => Some("propose_ban"),
                _ => None,
            },
            _ => None,
        };
        self.crash_if_armed("gateway", name);
        actions.outputs.push_back(output);
    }
}
