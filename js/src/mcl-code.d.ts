/** The pairing library's WebAssembly, deflated and in base64. scripts/trim-mcl.js makes it. */
declare const code: string;
export default code;
