// Package bench measures a running network through the SDK, with the traffic of package workload and
// the open loop of package load. Every receipt is verified, and every answer checked against the model.
//
// docs/bench.md gives the method in outline, and this comment has the details.
//
// # The schedule
//
// The SDK often signs and sends on the generator's own goroutines, so the generator's lateness includes some of the
// SDK's work. The members' clients run in one process, and check each certificate once between them. Connections are
// used in turn, for a millisecond each. The writes of a batch are scheduled for the same moment, and the issues of
// --departures go 500 to a signature. With --reads, half of the reads are of hot bills.
//
// # The traffic
//
// The mix is an assumption; no public trace exists.
//
//   - 15% issues, 40% transfers and endorsements, 25% surrenders and decisions, 10% credit events, 10% pledges and
//     notes.
//   - Members are Zipf-distributed. Updates fall evenly on all live bills, none of which an earlier run has touched.
//   - Half of the issues come in runs of 2,000 to 10,000 by one carrier, within the offered rate.
//   - Half of the drawings are under one hot credit for each member.
//   - About one write in 1,000 races another for the same version of a bill. The losers are the refused count.
//
// --calls clear and --calls sealed time sealing instead. They name bills by number through Client.Do: 15% issues, and
// transfers of which --handovers go to any bank. No member follows its feed, so a new holder must first find its
// bill. Each answer must give back the texts as typed. Sealed calls need a network whose members have all run member
// seal.
//
// # The checks
//
// A model that shares no code with the rules says what each answer must be. An answer is wrong if it does not verify,
// if a valid write is denied or placed before the one it builds on, if a race has two winners or none, or if a bill
// reads differently from the model. A sample of bills is read back at the end. Any wrong answer gives exit status 1.
//
// # The gateway
//
// A gateway serves one member, so this traffic is one shipper's: 15% issues of a JSON document of 800 bytes, 75%
// transfers among its customers, 10% records. It runs twice on one schedule: through the SDK, which batches as it
// does in the gateway, and then as one HTTP/1.1 request for each write, on 512 to 2,048 kept connections. A wait ends
// when the whole answer, with its receipt, has been parsed. Every answer's id and version are checked, and one
// receipt in 256 is verified again from its JSON.
package bench
