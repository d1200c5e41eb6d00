/**
 * Verifies Tidewater receipts and dossiers offline. It follows docs/formats.md, and shares no code with the Go verifier.
 * Every input is a file's bytes, and every rejection is an {@link Invalid}.
 *
 * @module
 */
export type { Signer } from "./certificate.js";
export { checksum, maxDocumentBytes } from "./document.js";
export { verifyDossier, type DossierInputs, type Finding } from "./dossier.js";
export type { Entry, Write } from "./entry.js";
export type { Freshness } from "./fresh.js";
export { readGenesis, type Founder, type Genesis } from "./genesis.js";
export { Invalid, type Reason } from "./invalid.js";
export type { Claim, Fact } from "./payload.js";
export { verify, type Inputs, type Proved } from "./receipt.js";
export { isDossier, maxAnchorBytes, maxDossierBytes, maxFileBytes } from "./shape.js";
export { Limited, type Demand, type Title } from "./title.js";
